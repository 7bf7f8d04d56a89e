"""Decodes the requests that an OTLP/HTTP receiver gets, with no schema of the product."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

Attributes = dict[str, str | int]


@dataclass
class Span:
    trace_id: str
    span_id: str
    parent_span_id: str
    name: str
    start_nanoseconds: int
    end_nanoseconds: int
    attributes: Attributes
    has_error: bool
    resource: Attributes


def decode_message(data: bytes) -> dict[int, list[Any]]:
    """Returns the values of each field number of a protobuf message."""
    offset = 0

    def read_varint() -> int:
        nonlocal offset
        number = shift = 0
        while shift == 0 or data[offset - 1] >= 0x80:
            number |= (data[offset] & 0x7F) << shift
            offset, shift = offset + 1, shift + 7
        return number

    fields = defaultdict[int, list[Any]](list)
    while offset < len(data):
        field_number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            fields[field_number].append(read_varint())
            continue
        size = 8 if wire_type == 1 else read_varint()
        fields[field_number].append(data[offset:offset + size])
        offset += size
    return fields


def decode_attributes(messages: list[bytes]) -> Attributes:
    attributes: Attributes = {}
    for pair in map(decode_message, messages):
        value = decode_message(pair[2][0])
        attributes[pair[1][0].decode()] = value[1][0].decode() if 1 in value else value[3][0]
    return attributes


def decode_spans(body: bytes) -> list[Span]:
    [resource_spans] = map(decode_message, decode_message(body)[1])
    resource = decode_attributes(decode_message(resource_spans[1][0])[1])
    [scope_spans] = map(decode_message, resource_spans[2])
    return [Span(span[1][0].hex(), span[2][0].hex(), b"".join(span[4]).hex(), span[5][0].decode(),
                 int.from_bytes(span[7][0], "little"), int.from_bytes(span[8][0], "little"),
                 decode_attributes(span[9]), decode_message(b"".join(span[15]))[3] == [2], resource)
            for span in map(decode_message, scope_spans[2])]
