"""Allocations that fail in a node or in a loaded extension."""

from pathlib import Path

import pytest

from support.deployment import Deployment
from support.hrana import make_execute_request

# The node's allocator is linked statically, so two library functions throw in its place: the one
# that encodes a blob, and the one that encodes a manifest while the file FLAG_PATH exists.
ALLOCATOR_SOURCE = """
#include <dlfcn.h>
#include <unistd.h>
#include <cstring>
#include <string>
#include <typeinfo>
extern "C" int EVP_EncodeBlock(char* output, const char* input, int size) {
  if (size == 1234) throw std::bad_alloc();
  return decltype(&EVP_EncodeBlock)(dlsym(RTLD_NEXT, __func__))(output, input, size);
}
#define SYMBOL "_ZNK6google8protobuf11MessageLite14AppendToStringEPNSt7__cxx1112basic_string" \\
               "IcSt11char_traitsIcESaIcEEE"
struct Message { virtual ~Message() {} };
bool AppendMessage(Message* message, std::string* output) asm(SYMBOL);
bool AppendMessage(Message* message, std::string* output) {
  if (strstr(typeid(*message).name(), "8ManifestE") && access(FLAG_PATH, F_OK) == 0) {
    throw std::bad_alloc();
  }
  return decltype(&AppendMessage)(dlsym(RTLD_NEXT, SYMBOL))(message, output);
}"""
# Throws while a stateless baton is formatted, which follows the request's statements.
BATON_FAILURE_SOURCE = """
#include <dlfcn.h>
#include <string>
#define SYMBOL "_ZN3fmt2v97vformatB5cxx11ENS0_17basic_string_viewIcEENS0_17basic_format_args" \\
               "INS0_20basic_format_contextINS0_8appenderEcEEEE"
std::string Format(const char* format, size_t size, long types, void* values) asm(SYMBOL);
std::string Format(const char* format, size_t size, long types, void* values) {
  if (std::string(format, size).rfind("{}:{}:{}.{}", 0) == 0) throw std::bad_alloc();
  return decltype(&Format)(dlsym(RTLD_NEXT, SYMBOL))(format, size, types, values);
}"""
INSERT_SQL = "INSERT INTO notes VALUES (1)"
# fill(N) allocates N bytes, and does not check the result. fill(N, 1) checks it, under a mutex.
EXTENSION_SOURCE = """
#include <pthread.h>
#include <sqlite3ext.h>
#include <string.h>
SQLITE_EXTENSION_INIT1
static void FillBytes(sqlite3_context* context, int count, sqlite3_value** values) {
  const int size = sqlite3_value_int(values[0]);
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  if (count == 2) pthread_mutex_lock(&mutex);
  char* const block = sqlite3_malloc(size);
  if (count == 2) pthread_mutex_unlock(&mutex);
  if (count == 2 && block == NULL) return sqlite3_result_error_nomem(context);
  memset(block, 1, size);
  sqlite3_result_int(context, block[size - 1]);
  sqlite3_free(block);
}
int sqlite3_extension_init(sqlite3* connection, char** error, const sqlite3_api_routines* api) {
  SQLITE_EXTENSION_INIT2(api);
  return sqlite3_create_function(connection, "fill", -1, SQLITE_UTF8, 0, FillBytes, 0, 0);
}"""


def compile_library(deployment: Deployment, source: str, *options: str) -> Path:
    path = deployment.work_directory / "library.so"
    deployment.run_process(["c++", "-shared", "-fPIC", *options, "-", "-o", path], source)
    return path


@pytest.mark.parametrize("statements, row_count", [
    (["SELECT zeroblob(1234)"], 0),
    ([f"{INSERT_SQL} RETURNING zeroblob(1234)"], 0),
    ([INSERT_SQL], 0),
    ([INSERT_SQL, "SELECT zeroblob(1234)"], 1)],
    ids=["read", "before_commit", "in_commit", "after_commit"])
def test_failed_allocation_reports_outcome(deployment: Deployment, statements: list[str],
                                           row_count: int) -> None:
    flag_path = deployment.work_directory / "flag"
    deployment.environment["LD_PRELOAD"] = str(
        compile_library(deployment, ALLOCATOR_SOURCE, f'-DFLAG_PATH="{flag_path}"', "-xc++"))
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body)")
    if statements == [INSERT_SQL]:
        flag_path.touch()
    reply = node.send_sql("acme", *statements)
    flag_path.unlink(missing_ok=True)
    node.run_sql("acme", "INSERT INTO notes VALUES (2)")
    assert node.run_sql("acme", "SELECT count(*) FROM notes WHERE body = 1") == [(row_count,)]
    assert reply.error_code == "INTERNAL"
    if row_count != 0:
        assert reply.body["results"][0]["type"] == "ok"


def test_failed_row_leaves_result_limit(deployment: Deployment) -> None:
    deployment.environment["LD_PRELOAD"] = str(
        compile_library(deployment, ALLOCATOR_SOURCE, '-DFLAG_PATH=""', "-xc++"))
    node = deployment.start_node()
    node.create_database("acme")
    results = node.send_sql("acme", "SELECT zeroblob(1234)", "SELECT 1").body["results"]
    assert [result["type"] for result in results[:2]] == ["error", "ok"]


@pytest.mark.parametrize("sql, expected_code, row_count", [
    ("SELECT 1", "INTERNAL", 0), (INSERT_SQL, "COMMIT_OUTCOME_UNKNOWN", 1)], ids=["read", "write"])
def test_failed_allocation_after_execution(deployment: Deployment, sql: str, expected_code: str,
                                           row_count: int) -> None:
    deployment.environment["LD_PRELOAD"] = str(
        compile_library(deployment, BATON_FAILURE_SOURCE, "-xc++"))
    node = deployment.start_node()
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    assert node.open_stream("acme").send_sql(sql).error_code == expected_code
    assert node.run_sql("acme", "SELECT count(*) FROM notes") == [(row_count,)]


def test_extension_above_reserve_crashes_node(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB", "--load-extension",
                                 compile_library(deployment, EXTENSION_SOURCE, "-xc"))
    node.create_database("acme", "CREATE TABLE notes(body)")
    request = make_execute_request("INSERT INTO notes VALUES (1), (fill(?))", [400 << 20])
    for _ in range(3):
        try:
            assert node.send_sql("acme", request).error_code == "LIMIT_EXCEEDED"
        except ConnectionError as error:
            raise AssertionError("the node has crashed") from error
    node.run_sql("acme", "INSERT INTO notes VALUES (fill(1000))")
    assert node.run_sql("acme", "SELECT * FROM notes") == [(1,)]


def test_abandoned_extension_keeps_mutex(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB", "--load-extension",
                                 compile_library(deployment, EXTENSION_SOURCE, "-xc"))
    node.create_database("acme")
    assert node.send_sql("acme", f"SELECT fill({400 << 20}, 1)").error_code == "LIMIT_EXCEEDED"
    assert node.run_sql("acme", "SELECT fill(1000, 1)") == [(1,)]
