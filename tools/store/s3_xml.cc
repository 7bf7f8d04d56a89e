#include "tools/store/s3_xml.h"

#include <fmt/chrono.h>

#include <sstream>

namespace coldpage::rig {

void AppendTextElement(pugi::xml_node parent, const char* name, std::string_view text) {
  parent.append_child(name).text().set(std::string(text).c_str());
}

std::string FormatXmlTime(uint64_t unix_time_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z",
                     fmt::gmtime(static_cast<time_t>(unix_time_ms / 1000)), unix_time_ms % 1000);
}

Response MakeXmlResponse(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  Response response{.body = std::move(text).str()};
  response.AddHeader("Content-Type", "application/xml");
  return response;
}

Response MakeErrorResponse(int status, std::string_view code, std::string_view message) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  AppendTextElement(root, "Code", code);
  AppendTextElement(root, "Message", message);
  Response response = MakeXmlResponse(document);
  response.status = status;
  return response;
}

}  // namespace coldpage::rig
