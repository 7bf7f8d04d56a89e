"""The search for a value in stored objects, and in the zstd frames inside them."""

import ctypes
import re
from typing import Mapping

from support.encryption import ZSTD_MAGIC

MAX_FRAME_BYTES = 16 << 20

ZSTD = ctypes.CDLL("libzstd.so.1")
ZSTD.ZSTD_isError.argtypes = [ctypes.c_size_t]
ZSTD.ZSTD_findFrameCompressedSize.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
ZSTD.ZSTD_decompress.argtypes = [ctypes.c_void_p, ctypes.c_size_t] * 2
ZSTD.ZSTD_findFrameCompressedSize.restype = ZSTD.ZSTD_decompress.restype = ctypes.c_size_t
OUTPUT_BUFFER = ctypes.create_string_buffer(MAX_FRAME_BYTES)


def contains_value(data: bytes, value: bytes) -> bool:
    """A frame that needs a prefix is searched only as it is stored."""
    if value in data:
        return True
    source = ctypes.create_string_buffer(data)
    for match in re.finditer(re.escape(ZSTD_MAGIC), data):
        address = ctypes.addressof(source) + match.start()
        size = ZSTD.ZSTD_findFrameCompressedSize(address, len(data) - match.start())
        if not ZSTD.ZSTD_isError(size):
            size = ZSTD.ZSTD_decompress(OUTPUT_BUFFER, MAX_FRAME_BYTES, address, size)
        if not ZSTD.ZSTD_isError(size) and contains_value(
                ctypes.string_at(OUTPUT_BUFFER, size), value):
            return True
    return False


def find_value(objects: Mapping[str, bytes], value: bytes) -> list[str]:
    return [path for path, data in objects.items() if contains_value(data, value)]
