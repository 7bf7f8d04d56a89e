#pragma once

#include <pugixml.hpp>

#include "tools/store/http_message.h"

namespace coldpage::rig {

void AppendTextElement(pugi::xml_node parent, const char* name, std::string_view text);
// Returns a time such as "2026-01-31T12:00:00.000Z".
std::string FormatXmlTime(uint64_t unix_time_ms);

Response MakeXmlResponse(const pugi::xml_document& document);
// `code` is an S3 error code, such as "NoSuchKey".
Response MakeErrorResponse(int status, std::string_view code, std::string_view message);

}  // namespace coldpage::rig
