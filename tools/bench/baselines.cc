#include "tools/bench/baselines.h"

#include <atomic>
#include <thread>

#include "util/compression.h"
#include "util/future.h"

namespace coldpage::bench {
namespace {

using Clock = std::chrono::steady_clock;

// A template is stored twice in parts of this size: plain, and compressed.
constexpr uint64_t kPartBytes = 2 * kMiB;
constexpr int kCompressionLevel = 3;
// At 40 to 150 ms a request, this many parts in flight fill a node's 1,250 MB/s.
constexpr size_t kDownloadConcurrency = 192;
constexpr size_t kPageClientCount = 256;
constexpr size_t kDownloadClientCount = 2;  // Each holds a whole database in memory.

uint64_t GetPartCount(uint64_t file_bytes) { return (file_bytes + kPartBytes - 1) / kPartBytes; }

std::string GetPartKey(const std::string& template_id, std::string_view encoding, uint64_t index) {
  return fmt::format("bench/{}/{}/{}", encoding, template_id, index);
}

Status UploadTemplate(FetchScheduler& scheduler, const Template& source) {
  const std::string template_id = GetTemplateId(source);
  ASSIGN_OR_RETURN(const FileSource file, OpenFileSource(source.path));
  const auto upload_part = [&](size_t index) -> Status {
    std::string part(std::min(kPartBytes, file.size - index * kPartBytes), '\0');
    if (!file.read_bytes(index * kPartBytes, part)) return MakeErrnoError("read " + source.path);
    StoreRequest request{.method = StoreMethod::kPut,
                         .key = GetPartKey(template_id, "zstd", index),
                         .body = Bytes(Compress(part, kCompressionLevel))};
    RETURN_IF_ERROR(scheduler.Execute(request, {}));
    request.key = GetPartKey(template_id, "plain", index);
    request.body = Bytes(std::move(part));
    return scheduler.Execute(request, {}).status();
  };
  return UploadOnce(scheduler, "bench/uploaded/" + template_id, [&] {
    return RunInParallel(GetSystemRuntime(), GetPartCount(file.size),
                         std::thread::hardware_concurrency(), upload_part);
  });
}

// One cold query of a baseline.
class BaselineQuery {
 public:
  BaselineQuery(ObjectStore& store, const Template& source, Duration timeout)
      : store_(store), source_(source), deadline_(Clock::now() + timeout) {}

  // Fetches each page when SQLite first reads it.
  FileSource OpenPaged() {
    return {
        source_.size, [this](uint64_t offset, std::span<char> output) {
          // SQLite reads parts of the header before it knows the page size, and whole pages
          // afterwards. One request serves all reads of page 1.
          const uint64_t begin = offset < kMinPageBytes ? 0 : offset;
          const uint64_t end = std::max(offset + output.size(), begin == 0 ? kDefaultPageBytes : 0);
          Bytes& page = pages_[begin];
          if (page.size() < offset + output.size() - begin) {
            const Result<Bytes> fetched =
                FetchRange(GetPartKey(template_id_, "plain", begin / kPartBytes),
                           ByteRange{begin % kPartBytes, end - begin});
            if (!fetched.ok()) return false;
            page = *fetched;
            ++round_count_;
          }
          return page.view().copy(output.data(), output.size(), offset - begin) == output.size();
        }};
  }

  Result<FileSource> DownloadAll() {
    parts_.resize(GetPartCount(source_.size));
    round_count_ = (parts_.size() + kDownloadConcurrency - 1) / kDownloadConcurrency;
    RETURN_IF_ERROR(RunInParallel(
        GetSystemRuntime(), parts_.size(), kDownloadConcurrency, [&](size_t index) -> Status {
          ASSIGN_OR_RETURN(const Bytes frame, FetchRange(GetPartKey(template_id_, "zstd", index)));
          ASSIGN_OR_RETURN(parts_[index], Decompress(frame.view(), kPartBytes));
          return {};
        }));
    return FileSource{source_.size, [this](uint64_t offset, std::span<char> output) {
                        return parts_[offset / kPartBytes].copy(output.data(), output.size(),
                                                                offset % kPartBytes) ==
                               output.size();
                      }};
  }

  bool HasTimedOut() const { return Clock::now() > deadline_; }

  void CopyCounters(Sample& sample) const {
    sample.round_count = round_count_;
    sample.store_request_count = request_count_;
    sample.store_bytes = byte_count_;
  }

 private:
  static constexpr uint64_t kMinPageBytes = 512;
  static constexpr uint64_t kDefaultPageBytes = 4096;

  Result<Bytes> FetchRange(std::string key, std::optional<ByteRange> range = std::nullopt) {
    if (HasTimedOut()) return Status(StatusCode::kUnavailable, "timeout");
    const Future<Result<StoreResponse>> reply(GetSystemRuntime());
    store_.Submit({.key = std::move(key), .range = range},
                  [reply](Result<StoreResponse> result) { reply.SetValue(std::move(result)); });
    const Result<StoreResponse>& response = reply.WaitForValue();
    RETURN_IF_ERROR(response);
    ++request_count_;
    byte_count_ += response->body.size();
    return response->body;
  }

  ObjectStore& store_;
  const Template& source_;
  const std::string template_id_ = GetTemplateId(source_);
  const Clock::time_point deadline_;
  std::map<uint64_t, Bytes> pages_;  // By offset.
  std::vector<std::string> parts_;
  uint64_t round_count_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

Result<Answer> ExecuteRequest(const Result<FileSource>& source, const TraceRequest& request) {
  RETURN_IF_ERROR(source);
  ASSIGN_OR_RETURN(auto database, ReferenceDatabase::Open(*source));
  return database.ExecuteRequest(request);
}

Result<Sample> MeasureQuery(const Benchmark& benchmark, ObjectStore& store, const Query& query,
                            std::string_view baseline) {
  const Template& source = benchmark.GetWorkload().templates.at(query.template_name);
  const TraceRequest& request = *query.request;
  ASSIGN_OR_RETURN(const Answer expected, ExecuteRequest(OpenFileSource(source.path), request));

  const Clock::time_point start_time = Clock::now();
  BaselineQuery run(store, source, benchmark.GetLoadOptions().timeout);
  const Result<Answer> actual =
      ExecuteRequest(baseline == kPageBaseline ? run.OpenPaged() : run.DownloadAll(), request);
  Sample sample{.series = std::string(baseline),
                .template_name = query.template_name,
                .template_bytes = source.size,
                .query_class = request.query_class,
                .label = request.label,
                .start_ms = request.at_ms,
                .latency_ms = ToMilliseconds(Clock::now() - start_time)};
  run.CopyCounters(sample);
  if (run.HasTimedOut()) {
    sample.verdict = Verdict::kUnchecked;
    return sample;
  }
  RETURN_IF_ERROR(actual);
  if (!FindDifference(request, expected, *actual).empty()) sample.verdict = Verdict::kWrong;
  return sample;
}

Status RunBaseline(Benchmark& benchmark, const QueryList& queries, std::string_view baseline) {
  fmt::print(stderr, "baseline \"{}\": {} queries\n", baseline, queries.size());
  const bool is_paged = baseline == kPageBaseline;
  // Each store client is a node with its own bandwidth limit and open connections.
  std::vector<std::shared_ptr<ObjectStore>> stores(is_paged ? 1 : kDownloadClientCount);
  for (size_t index = 0; index < stores.size(); ++index) {
    ASSIGN_OR_RETURN(stores[index],
                     OpenObjectStore(benchmark.GetTestbed().GetOptions().store_url,
                                     {.user_agent = fmt::format("coldpage-bench/{}", index)}));
  }
  std::vector<Sample> samples(queries.size());
  std::atomic<size_t> next_index = 0;
  const size_t client_count = is_paged ? kPageClientCount : kDownloadClientCount;
  RETURN_IF_ERROR(RunInParallel(
      GetSystemRuntime(), client_count, client_count, [&](size_t client_index) -> Status {
        ObjectStore& store = *stores[client_index % stores.size()];
        for (size_t index = next_index++; index < queries.size(); index = next_index++) {
          ASSIGN_OR_RETURN(samples[index],
                           MeasureQuery(benchmark, store, *queries[index], baseline));
        }
        return {};
      }));
  std::ranges::move(samples, std::back_inserter(benchmark.GetReport().samples));
  return {};
}

}  // namespace

Status RunBaselines(Benchmark& benchmark, const QueryList& queries) {
  const Testbed& testbed = benchmark.GetTestbed();
  RETURN_IF_ERROR(testbed.RunWithoutDelay([&]() -> Status {
    ASSIGN_OR_RETURN(auto store, OpenObjectStore(testbed.GetOptions().store_url));
    FetchScheduler scheduler(GetSystemRuntime(), std::move(store));
    for (const auto& [name, source] : benchmark.GetWorkload().templates) {
      if (std::ranges::count(queries, name, &Query::template_name) == 0) continue;
      RETURN_IF_ERROR(UploadTemplate(scheduler, source));
    }
    return {};
  }));
  RETURN_IF_ERROR(RunBaseline(benchmark, queries, kPageBaseline));
  return RunBaseline(benchmark, queries, kDownloadBaseline);
}

}  // namespace coldpage::bench
