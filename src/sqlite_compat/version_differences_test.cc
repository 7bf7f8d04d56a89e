#include "sqlite_compat/version_differences.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(VersionDifferencesTest, FindsJsonOfSubquery) {
  for (const char* sql : {
           "json_object('a', (SELECT json_group_array(x) FROM t))",
           "JSON_ARRAY(1, ((SELECT json_object('x', x) FROM t)))",
           "json_array(coalesce((SELECT json_group_array(x) FROM t), 1))",
           "json_array((SELECT coalesce(json_group_array(x), 1) FROM t))",
           "json_group_array(CASE WHEN y THEN (SELECT body -> '$.a' FROM t) END)",
           "json_set(body, '$.a', (VALUES (json('[]'))))",
           "json_array((WITH c AS (SELECT 1 FROM t) SELECT json_array() FROM c))",
           "json_array(nullif((SELECT json_group_array(x) FROM t), '[]'))",
           "json_array(CAST((SELECT DISTINCT (max(json_array(x))) FROM t) AS TEXT))",
           "json_array((SELECT x FROM t WHERE 0 UNION ALL SELECT json_array(1)))",
           "json_array((SELECT json_extract(body, '$.a') FROM t))",
           "json_object('a', (SELECT new.body -> 'a' WHERE new.id > 0))",
           R"(json_array((SELECT "json_array"(1))))",
           "json_array((SELECT +json(body) AS numeric FROM t))",
           "json_array((SELECT body -> 'a' -> -1 FROM t))",
           "json_array((SELECT iif(x, json(body), 1) FROM t))",
           "json_array((SELECT CASE x WHEN 1 THEN json(body) WHEN 2 THEN 3 END FROM t))",
           "json((SELECT json_array((SELECT json_array()))))",
       }) {
    EXPECT_TRUE(NestsJsonOfSubquery(sql)) << sql;
  }
}

TEST(VersionDifferencesTest, AcceptsExpressionsWithEqualResults) {
  for (const char* sql : {
           "json_object('a', json((SELECT json_group_array(x) FROM t)))",
           "json_object('a', json_array(1), 'b', (SELECT count(*) FROM t))",
           "json_array((SELECT 1), json_array())",
           "json_array((SELECT x FROM t WHERE x = json('1')))",
           "json_array((SELECT length(json_array())))",
           "json_array((SELECT body ->> '$.a' FROM t))",
           "json_array((SELECT body -> 'a' ->> 'b' FROM t))",
           "json_array(json((SELECT json_quote(json_extract(body, '$.a')) FROM t)))",
           "json_array((SELECT CAST(json_extract(body, '$.a') AS INTEGER) FROM t))",
           "json_array((SELECT json_extract(body, '$.a') + 1 FROM t))",
           "json_array((SELECT 'a' || json_extract(body, '$.a') FROM t))",
           "json_array((SELECT CASE WHEN json_extract(body, '$.a') THEN 1 END FROM t))",
           "json_array((SELECT CASE json_extract(body, '$.a') WHEN 1 THEN 2 END FROM t))",
           "json_array((SELECT iif(json_extract(body, '$.a'), 1, 2) FROM t))",
           "json_array((SELECT NOT json_extract(body, '$.a') FROM t))",
           "json_array((SELECT jsonb_array()))",
           "SELECT (SELECT json_group_array(x) FROM t), 'json_array((SELECT json(1)))'",
           ")) json_array(",
       }) {
    EXPECT_FALSE(NestsJsonOfSubquery(sql)) << sql;
  }
}

}  // namespace
}  // namespace coldpage
