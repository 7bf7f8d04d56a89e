// The parsers of what other processes send: leases, Hrana requests, tokens, store replies, frames.

#include <boost/endian/conversion.hpp>
#include <map>

#include "db/lease/lease_store.h"
#include "db/lifecycle/node_records.h"
#include "fleet/column_references.h"
#include "net/multiplexed_connection.h"
#include "prefetch/analysis/statement_keys.h"
#include "server/api/pipeline_parser.h"
#include "server/auth/public_key.h"
#include "server/auth/token_grant.h"
#include "server/query/pushed_change.h"
#include "server/query/trigger_definition.h"
#include "sql/analysis.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"
#include "store/azure_protocol.h"
#include "store/s3_protocol.h"
#include "tests/fuzz/fuzz_target.h"
#include "util/future.h"

namespace coldpage::fuzz {
namespace {

Inputs CreateLeases() {
  const LeaseRecord record{"node", "http://node", 1, std::chrono::seconds(3)};
  return {std::string(EncodeLeaseRecord(record, 2).view())};
}

bool FuzzLease(std::string_view input) {
  const Result<LeaseRecord> record = DecodeLeaseRecord(input);
  COLDPAGE_CHECK(!record.ok() || DecodeLeaseRecord(EncodeLeaseRecord(*record, 0).view()).ok());
  return record.ok();
}

Inputs CreateNodeRecords() { return {EncodeNodeRecord({"zone", 1, std::vector<uint64_t>{2, 3}})}; }

bool FuzzNodeRecord(std::string_view input) {
  const NodeRecord record = DecodeNodeRecord(input);
  COLDPAGE_CHECK(DecodeNodeRecord(EncodeNodeRecord(record)) == record);
  return record != NodeRecord();
}

Inputs CreateHranaBodies() {
  const std::string batch = R"("batch":{"steps":[{"stmt":{"sql":"BEGIN /* c */ IMMEDIATE"}},
      {"condition":{"type":"and","conds":[{"type":"ok","step":0},{"type":"not","cond":
       {"type":"is_autocommit"}}]},"stmt":{"sql_id":1,"want_rows":false}}]})";
  return {R"({"baton":null,"requests":[{"type":"execute","stmt":{"sql":"SELECT ?, 'a''b', [c], :d",
          "args":[{"type":"integer","value":"-1"},{"type":"float","value":1e9},{"type":"null"}],
          "named_args":[{"name":"d","value":{"type":"blob","base64":"AAE="}},
          {"name":"e","value":{"type":"text","value":"\u00e9"}}]}},{"type":"close"}]})",
          R"({"baton":"b","requests":[{"type":"store_sql","sql_id":1,"sql":"DELETE FROM t -- c"},
          {"type":"describe","sql_id":1},{"type":"sequence","sql":"PRAGMA x; COMMIT; VACUUM"},
          {"type":"batch",)" +
              batch + R"(},{"type":"close_sql","sql_id":1},{"type":"get_autocommit"}]})",
          R"({"baton":null,)" + batch + "}"};
}

bool FuzzHrana(std::string_view input) {
  bool is_accepted = false;
  for (const bool is_cursor : {false, true}) {
    std::string body(input);
    Result<Pipeline> pipeline = ParsePipeline(body, is_cursor);
    StoredSql stored_sql;
    MemoryBudget budget(1024 * kMiB);
    MemoryAccount account(budget, "tenant");
    if (!pipeline.ok() || !ResolveStoredSql(*pipeline, stored_sql, account).ok()) continue;
    COLDPAGE_CHECK(pipeline->settings.size() == pipeline->statements.size());
    std::ignore = ClassifyPipeline(*pipeline);
    is_accepted = true;
  }
  return is_accepted;
}

// Checks that SQLite finds the same end, parameters, malformed token and effect in the first
// statement.
void CompareAnalysisWithSqlite(const std::string& sql) {
  sqlite3* connection = nullptr;
  COLDPAGE_CHECK(sqlite3_open(":memory:", &connection) == SQLITE_OK);
  const SqliteHandle handle(connection);
  sqlite3_exec(connection, "CREATE TABLE t(a, b)", nullptr, nullptr, nullptr);
  // Some pragmas change the whole process when they are prepared.
  sqlite3_set_authorizer(
      connection,
      [](void*, int action, const char*, const char*, const char*, const char*) {
        return action == SQLITE_PRAGMA ? SQLITE_IGNORE : SQLITE_OK;
      },
      nullptr);
  std::string_view expected_tail = sql;
  const PrepareResult result = PrepareFirstStatement(connection, expected_tail);
  std::string_view tail = sql;
  const StatementAnalysis analysis = ConsumeStatement(tail);
  SqlTokenizer tokenizer(analysis.text);
  SqlToken token = tokenizer.ReadToken();
  bool has_parameter = false;
  for (; token && token.kind != SqlTokenKind::kIllegal; token = tokenizer.ReadToken()) {
    has_parameter |= token.kind == SqlTokenKind::kParameter;
  }
  if (result.result_code != SQLITE_OK) {
    const std::string_view message = sqlite3_errmsg(connection);
    // The parser gives the same message for a misplaced digit separator.
    if (message.starts_with("unrecognized token") && sql.find('_') == std::string::npos) {
      COLDPAGE_CHECK(message == fmt::format("unrecognized token: \"{}\"", token.text));
    }
    return;
  }
  sqlite3_stmt* const statement = result.statement.get();
  COLDPAGE_CHECK(!token && tail == expected_tail && analysis.kind != StatementKind::kInvalid);
  COLDPAGE_CHECK((statement == nullptr) == (analysis.kind == StatementKind::kNone));
  COLDPAGE_CHECK(has_parameter || sqlite3_bind_parameter_count(statement) == 0);
  COLDPAGE_CHECK(analysis.kind != StatementKind::kQuery || sqlite3_stmt_readonly(statement) != 0 ||
                 sqlite3_stmt_isexplain(statement) != 0);
}

Inputs CreateSqlTexts() {
  return {
      "WITH x AS (SELECT 1.e5, x'00', \"a\", ?1, :b) /* c */ \ufeffDELETE FROM t; END",
      "UPDATE t AS u SET a = $a::b(;) FROM t WHERE [u].b ->> 0x1 RETURNING ? ORDER BY 1 LIMIT ?;",
      "CREATE TEMP TRIGGER r INSERT ON t BEGIN SELECT CASE 1 WHEN 'a''b' THEN .5 END; END; -- c"};
}

bool FuzzSqlText(std::string_view input) {
  CompareAnalysisWithSqlite(std::string(input));
  std::ignore = AnalyzeSql(input);
  std::ignore = RedactLiterals(input, 100);
  std::ignore = ListStatementKeys({std::string(input)});
  std::ignore = FindColumnReferences(input);
  return HasStatement(input);
}

// An input is the lines status code, ETag and Content-Range, and then the body.
Inputs CreateS3Replies() {
  const std::string listing =
      "200\n\n\n<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true"
      "</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>p/k%20"
      "</Key><ETag>e</ETag><Size>1</Size><LastModified>2024-05-01T12:00:00.000Z</LastModified>"
      "</Contents><CommonPrefixes><Prefix>p/k/</Prefix></CommonPrefixes></ListBucketResult>";
  return {"206\n\"e\"\nbytes 2-5/10\nbody",
          "200\ne\n\nthe whole object",
          "304\ne\n\n",
          "200\n\n\n<CopyObjectResult><ETag>e</ETag></CopyObjectResult>",
          "404\n\n\n<Error><Code>NoSuchKey</Code><Message>m</Message></Error>",
          listing};
}

HttpClientResponse DecodeReply(std::string_view input,
                               std::initializer_list<const char*> header_names) {
  const auto read_line = [&] {
    std::string line(input.substr(0, input.find('\n')));
    input.remove_prefix(std::min(line.size() + 1, input.size()));
    return line;
  };
  HttpClientResponse response{.status_code = std::atoi(read_line().substr(0, 3).c_str())};
  for (const char* name : header_names) response.headers.emplace_back(name, read_line());
  response.body = Bytes(std::string(input));
  return response;
}

bool ParseForEachMethod(
    const std::function<Result<StoreResponse>(const StoreRequest&)>& parse_reply) {
  const StoreRequest requests[] = {{.key = "k", .if_none_match = "e"},
                                   {.key = "k", .range = ByteRange{2, 4}},
                                   {.method = StoreMethod::kPut, .key = "k", .if_match = "e"},
                                   {.method = StoreMethod::kCopy, .key = "k", .source_key = "s"},
                                   {.method = StoreMethod::kDelete, .key = "k"},
                                   {.method = StoreMethod::kList, .key = "k", .delimiter = "/"}};
  bool is_accepted = false;
  for (const StoreRequest& request : requests) {
    const Result<StoreResponse> parsed = parse_reply(request);
    COLDPAGE_CHECK(!parsed.ok() || !request.range || parsed->body.size() <= request.range->length);
    is_accepted |= parsed.ok();
  }
  return is_accepted;
}

bool FuzzS3Reply(std::string_view input) {
  const HttpClientResponse response = DecodeReply(input, {"etag", "content-range"});
  std::ignore = IsExpiredTokenResponse(response);
  return ParseForEachMethod([&](const StoreRequest& request) {
    return ParseS3Response({.key_prefix = "p/"}, request, response);
  });
}

// As for S3, with the further lines x-ms-error-code and x-ms-copy-status.
Inputs CreateAzureReplies() {
  const std::string listing =
      "200\n\n\n\n\n<EnumerationResults><Blobs><Blob><Name>p.!/k.!</Name><Properties><Etag>e</Etag>"
      "<Last-Modified>Wed, 01 May 2024 12:00:00 GMT</Last-Modified><Content-Length>1"
      "</Content-Length></Properties></Blob><BlobPrefix><Name>p.!/k/</Name></BlobPrefix></Blobs>"
      "<NextMarker>m</NextMarker></EnumerationResults>";
  return {"206\n\"e\"\nbytes 2-5/10\n\n\nbody", "202\n\n\n\nsuccess\n",
          "404\n\n\nBlobNotFound\n\n<Error><Message>m</Message></Error>",
          "200\n\n\n\n\n{\"access_token\":\"t\",\"expires_in\":3599}", listing};
}

bool FuzzAzureReply(std::string_view input) {
  const HttpClientResponse response =
      DecodeReply(input, {"etag", "content-range", "x-ms-error-code", "x-ms-copy-status"});
  const bool is_store_reply = ParseForEachMethod([&](const StoreRequest& request) {
    return ParseAzureResponse({.key_prefix = "p./"}, request, response);
  });
  return ParseTokenResponse(response, WallTime()).ok() || is_store_reply;
}

Inputs CreateConnectionStrings() {
  return {"DefaultEndpointsProtocol=https;AccountName=a;AccountKey=a2V5;EndpointSuffix=test",
          "BlobEndpoint=https://[::1]:1/a;SharedAccessSignature=sv=1&sig=%3D"};
}

bool FuzzConnectionString(std::string_view input) {
  const Result<AzureConfig> config = LoadAzureConfig("az://box", [&](std::string_view name) {
    return std::string(name == "AZURE_STORAGE_CONNECTION_STRING" ? input : "");
  });
  if (!config.ok()) return false;
  // These are parts of the request line and of a header.
  const std::string sent_text = config->container_url + config->sas_token + config->account_name;
  COLDPAGE_CHECK(sent_text.find_first_of(" \r\n?#") == std::string::npos);
  return true;
}

Inputs CreateTokenTexts() {
  return {
      SignClaims({{"db", "a"}, {"access", "rw"}, {"exp", 1}}, "key"),
      R"({"db":"a","access":"tables","tables":{"t":"rw","U":"ro"},"exp":1.5,"aud":["coldpage"]})",
      R"({"access":"signup","template":"a","max_bytes":1,"exp":1,"nbf":0,"iat":1e300})",
      R"({"access":"admin","sub":"a","scope":"read write","exp":1})"};
}

// The input is a token, or its claims.
bool FuzzToken(std::string_view input) {
  const Result<SignedToken> token = ParseSignedToken(input);
  const Result<TokenGrant> grant =
      ParseClaims(token.ok() ? ReadClaims(*token)
                             : nlohmann::json::parse(input, nullptr, /*allow_exceptions=*/false));
  if (!grant.ok()) return false;
  std::ignore = GetDelayUntilValid(*grant, WallTime());
  const Result<TokenGrant> copy = ParseClaims(ConvertToClaims(*grant));
  COLDPAGE_CHECK(copy.ok() && copy->kind == grant->kind &&
                 copy->allows_writes == grant->allows_writes);
  if (grant->sql_limits) {
    COLDPAGE_CHECK((*ParseSqlLimits(FormatSqlLimits(*grant->sql_limits)))->tables ==
                   grant->sql_limits->tables);
  }
  return true;
}

Inputs CreateKeyFiles() {
  const std::string bytes = EncodeBase64Url(std::string(32, 'x'));
  return {bytes,
          fmt::format(R"({{"keys":[{{"kty":"OKP","crv":"Ed25519","x":"{0}","kid":"a"}},
          {{"kty":"EC","crv":"P-256","x":"{0}","y":"{0}","use":"sig"}},
          {{"kty":"RSA","n":"{1}","e":"AQAB","alg":"RS256"}}]}})",
                      bytes, EncodeBase64Url(std::string(256, '\xf1'))),
          "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEA" + bytes + "=\n-----END PUBLIC KEY-----\n"};
}

bool FuzzKeyFile(std::string_view input) {
  const Result<std::vector<PublicKey>> keys = ParseKeyFile(input);
  if (!keys.ok()) return false;
  const PublicKey& key = keys->back();
  std::ignore = key.VerifySignature({.algorithm = key.algorithm,
                                     .message = input,
                                     .signature = std::string(input.substr(0, 64))});
  return true;
}

// Returns `input` in pieces of at most `piece_bytes`, and then the end of the stream.
class ScriptedSocket final : public Socket {
 public:
  ScriptedSocket(std::string_view input, size_t piece_bytes)
      : input_(input), piece_bytes_(piece_bytes) {}

  Result<size_t> Receive(std::span<char> buffer) override {
    const size_t size = input_.copy(buffer.data(), std::min(buffer.size(), piece_bytes_));
    input_.remove_prefix(size);
    return size;
  }
  Status SendRemaining(std::string_view& bytes) override {
    bytes = {};
    return {};
  }
  void Shutdown(int /*direction*/) const override { is_closed.SetValue(true); }
  bool StartWatch(EventLoopPool& loops, uint32_t /*events*/, Task task,
                  TimePoint /*deadline*/) override {
    loops.PostTask(std::move(task));
    return true;
  }

  const Future<bool> is_closed{GetSystemRuntime()};

 private:
  std::string_view input_;
  const size_t piece_bytes_;
};

// An input is the size of each received piece minus one, in one byte, and then the frames.
Inputs CreateChannelFrames() {
  using namespace std::string_literals;
  const std::string frames =
      "\1\0\0\0\2\0\0\0ab\3\0\0\0\1\0\0\0c\2\0\0\0\1\0\0\0d\1\0\0\0\0\0\0\0\3\0\0\0\1\0\0\0e"s;
  return {'\0' + frames, '\x7f' + frames};
}

// Returns the bytes that each channel must receive, sorted.
std::vector<std::string> ListExpectedChannelBytes(std::string_view frames) {
  constexpr size_t kHeaderBytes = 8;
  std::map<uint32_t, std::pair<std::string, bool>> channels;  // With whether it has ended.
  while (frames.size() >= kHeaderBytes) {
    const auto* const header = reinterpret_cast<const unsigned char*>(frames.data());
    const uint32_t channel_id = boost::endian::load_little_u32(header);
    const uint32_t size = boost::endian::load_little_u32(header + 4);
    const std::string_view bytes = frames.substr(kHeaderBytes, size);
    if (size > MultiplexedConnection::kMaxQueuedChannelBytes || (size != 0 && bytes.empty())) break;
    frames.remove_prefix(kHeaderBytes + bytes.size());
    if (channel_id > (channels.empty() ? 0 : channels.rbegin()->first)) channels[channel_id];
    const auto channel = channels.find(channel_id);
    if (channel == channels.end()) continue;
    auto& [received_bytes, has_ended] = channel->second;
    has_ended |= size == 0;
    if (!has_ended) received_bytes += bytes;
  }
  std::vector<std::string> expected;
  expected.reserve(channels.size());
  for (const auto& [channel_id, channel] : channels) expected.push_back(channel.first);
  std::ranges::sort(expected);
  return expected;
}

// Checks that no byte reaches another channel than that of its frame.
bool FuzzChannelFrames(std::string_view input) {
  if (input.empty() || input.size() > MultiplexedConnection::kMaxUnreadRequestBytes) return false;
  const std::vector<std::string> expected = ListExpectedChannelBytes(input.substr(1));
  std::vector<std::string> received;
  Mutex mutex;
  const std::unique_ptr<Condition> channel_ended = GetSystemRuntime().CreateCondition();
  const auto read_channel = [&](std::unique_ptr<Socket> channel) {
    std::string bytes;
    std::array<char, 64> buffer{};
    while (const size_t size = *channel->Receive(buffer)) bytes.append(buffer.data(), size);
    const MutexLock lock(mutex);
    received.push_back(std::move(bytes));
    channel_ended->NotifyAll();
  };
  EventLoopPool loops(1);
  COLDPAGE_CHECK(loops.Start().ok());
  const auto socket =
      std::make_shared<ScriptedSocket>(input.substr(1), static_cast<uint8_t>(input[0]) + 1);
  std::make_shared<MultiplexedConnection>(loops, socket, read_channel)->Start("");
  socket->is_closed.WaitForValue();
  {
    MutexLock lock(mutex);
    channel_ended->WaitUntil(lock, kNoDeadline, [&] { return received.size() >= expected.size(); });
  }
  loops.Stop();
  std::ranges::sort(received);
  COLDPAGE_CHECK(received == expected);
  return !received.empty();
}

Inputs CreatePushedChanges() {
  return {R"(INSERT INTO "t"("k", "a") VALUES (?,?) ON CONFLICT("k") DO NOTHING)",
          R"(UPDATE "t" SET "k" = ? WHERE "k" = ?)", R"(UPDATE "t" SET "a" = ? WHERE rowid = ?)",
          R"(DELETE FROM "t" WHERE "j" = ? AND "k" = ?)"};
}

bool FuzzPushedChange(std::string_view input) {
  const BoundStatement statement{std::string(input), {int64_t{1}, int64_t{1}}};
  COLDPAGE_CHECK(ParseWriteStatement(input).sql.size() <= input.size());
  const std::optional<PushedChange> change = ParsePushedChange(statement);
  if (!change) return false;
  COLDPAGE_CHECK(!change->HasNullKey());
  COLDPAGE_CHECK(!change->AssignsKey() || change->kind == PushedChange::Kind::kUpdate);
  return true;
}

}  // namespace

std::vector<FuzzTarget> ListProtocolTargets() {
  return {{"lease", CreateLeases, FuzzLease},
          {"node_record", CreateNodeRecords, FuzzNodeRecord},
          {"hrana", CreateHranaBodies, FuzzHrana},
          {"sql_text", CreateSqlTexts, FuzzSqlText},
          {"pushed_change", CreatePushedChanges, FuzzPushedChange},
          {"token", CreateTokenTexts, FuzzToken},
          {"key_file", CreateKeyFiles, FuzzKeyFile},
          {"s3_reply", CreateS3Replies, FuzzS3Reply},
          {"azure_reply", CreateAzureReplies, FuzzAzureReply},
          {"azure_connection_string", CreateConnectionStrings, FuzzConnectionString},
          {"channel_frames", CreateChannelFrames, FuzzChannelFrames}};
}

}  // namespace coldpage::fuzz
