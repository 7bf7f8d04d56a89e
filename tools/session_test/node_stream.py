"""Sends the pipelines of one stream to nodes, and converts the replies to outcomes."""

import json
from typing import Callable

from session_test.events import Outcome, Pipeline, Statement, resolve_condition
from support.hrana import HttpResponse, Json, decode_rows, encode_value

PostFunction = Callable[[str, bytes], HttpResponse]  # Takes the path and the body.


def convert_error(error: Json) -> Outcome:
    message = error["message"].partition("; the last saved commit")[0]  # It repeats "saved".
    return {"error": error["code"], "message": message}


def convert_result(result: Json) -> Outcome:
    return {"cols": result["cols"], "rows": decode_rows(result),
            "affected_row_count": result["affected_row_count"],
            "last_insert_rowid": result["last_insert_rowid"]}


def convert_stream_result(stream_result: Json) -> list[Outcome]:
    if stream_result["type"] == "error":
        return [convert_error(stream_result["error"])]
    response = stream_result["response"]
    match response["type"]:
        case "execute":
            return [convert_result(response["result"])]
        case "batch":
            steps = zip(response["result"]["step_results"], response["result"]["step_errors"])
            return [convert_error(error) if error else convert_result(result) if result
                    else {"skipped": True} for result, error in steps]
        case "describe":
            return [response["result"]]
        case "sequence":
            return [{"completed": True}]
        case "get_autocommit":
            return [{"is_autocommit": response["is_autocommit"]}]
    return []


def convert_cursor_entries(entries: list[Json], step_count: int) -> list[Outcome]:
    outcomes: list[Outcome] = [{"skipped": True}] * step_count
    step: Json = {}
    for entry in entries:
        match entry["type"]:
            case "step_begin":
                step = entry | {"rows": []}
            case "row":
                step["rows"].append(entry["row"])
            case "step_end":
                outcomes[step["step"]] = convert_result(step | entry)
            case "step_error":
                outcomes[entry["step"]] = convert_error(entry["error"])
            case _:
                return [convert_error(entry["error"])]
    return outcomes


class NodeStream:
    def __init__(self, database_name: str) -> None:
        self.database_name = database_name
        self.baton: str | None = None
        self.sql_ids: dict[str, int] = {}

    def encode_sql(self, sql: str) -> Json:
        return {"sql_id": self.sql_ids[sql]} if sql in self.sql_ids else {"sql": sql}

    def encode_statement(self, statement: Statement) -> Json:
        encoded = self.encode_sql(statement.sql) | {"want_rows": statement.returns_rows}
        values = [encode_value(value) for value in statement.arguments]
        if not statement.argument_names:
            return encoded | {"args": values}
        return encoded | {"named_args": [{"name": name, "value": value}
                                         for name, value in zip(statement.argument_names, values)]}

    def encode_batch(self, pipeline: Pipeline) -> Json:
        return {"steps": [{"stmt": self.encode_statement(statement),
                           "condition": resolve_condition(statement.condition, index)}
                          for index, statement in enumerate(pipeline.statements)]}

    def encode_requests(self, pipeline: Pipeline) -> list[Json]:
        statements = pipeline.statements
        if pipeline.request_type == "sequence":
            statements = (Statement(";\n".join(item.sql for item in statements),
                                    is_stored=any(item.is_stored for item in statements)),)
        requests: list[Json] = []
        for statement in statements:
            if statement.is_stored and statement.sql not in self.sql_ids:
                sql_id = self.sql_ids[statement.sql] = len(self.sql_ids)
                requests.append({"type": "store_sql", "sql_id": sql_id, "sql": statement.sql})
            if pipeline.request_type == "execute":
                requests.append({"type": "execute", "stmt": self.encode_statement(statement)})
            elif pipeline.request_type != "batch":
                requests.append({"type": pipeline.request_type} | self.encode_sql(statement.sql))
        if pipeline.request_type == "batch":
            requests.append({"type": "batch", "batch": self.encode_batch(pipeline)})
        if pipeline.protocol_version == 3:
            requests.append({"type": "get_autocommit"})
        while pipeline.closes_stored_sql and self.sql_ids:
            requests.append({"type": "close_sql", "sql_id": self.sql_ids.popitem()[1]})
        return requests + [{"type": "close"}] * pipeline.closes_stream

    def run_pipeline(self, pipeline: Pipeline, post_request: PostFunction) -> list[Outcome]:
        body: Json = {"baton": self.baton}
        if pipeline.request_type == "cursor":
            endpoint, body["batch"] = "cursor", self.encode_batch(pipeline)
        else:
            endpoint, body["requests"] = "pipeline", self.encode_requests(pipeline)
        response = post_request(f"/db/{self.database_name}/v{pipeline.protocol_version}/{endpoint}",
                                json.dumps(body).encode())
        reply, *entries = map(json.loads, response.body.splitlines())
        if response.status != 200:
            return [{"http_status": response.status, "reply": reply}]
        self.baton = reply["baton"]
        if endpoint == "cursor":
            return convert_cursor_entries(entries, len(pipeline.statements))
        return [outcome for result in reply["results"] for outcome in convert_stream_result(result)]
