"""Sessions with cold first statements, failed page reads and refused allocations."""

from typing import Iterator

from session_test.events import ClusterEvent, Event, FallibleRequest
from session_test.generator import SessionGenerator
from session_test.testbed import STREAM_MEMORY_BYTES

ROUND_COUNT = 25
MAX_FAILED_READ_COUNT = 6
MAX_FREE_MEMORY_BYTES = 6 * 2**20
# The blob stays allocated while Geopoly, which ignores a refused allocation, parses 1 MB of text.
AREA_EXPRESSION = ("min(CAST(zeroblob({blob_size}) AS TEXT), geopoly_area('[' ||"
                   " replace(hex(zeroblob(170000)), '00', '[0,0],') || '[2,0],[2,1],[0,0]]'))")


class FaultSessionGenerator(SessionGenerator):
    def generate_cold_request(self) -> Iterator[Event]:
        yield ClusterEvent.DROP_CACHES
        yield self.make_single_request_stream(
            "<rolled_back_savepoint>" if self.draw_boolean(0.3) else self.generate_script(True))

    def generate_failed_read(self) -> Iterator[Event]:
        yield ClusterEvent.DROP_CACHES
        if self.draw_boolean(0.8):  # Otherwise the wake fails, before SQLite reads a page.
            yield self.make_single_request_stream("SELECT * FROM boxes WHERE id = <key>")
        yield FallibleRequest(self.make_single_request_stream("<atomic_script>"),
                              self.random.randint(1, MAX_FAILED_READ_COUNT))

    def generate_refused_allocation(self) -> Iterator[Event]:
        blob_size = STREAM_MEMORY_BYTES - self.random.randrange(MAX_FREE_MEMORY_BYTES)
        script = self.expand_template("<expression_script>").replace(
            "EXPRESSION", AREA_EXPRESSION.format(blob_size=blob_size))
        yield FallibleRequest(self.make_single_request_stream(script), failed_read_count=0)

    def generate_events(self) -> Iterator[Event]:
        yield from self.generate_cold_request()  # The database is still empty.
        yield from self.create_missing_objects()
        yield self.make_single_request_stream("<bulk_insert>")
        for _ in range(ROUND_COUNT):
            yield from self.random.choice([self.generate_cold_request, self.generate_failed_read,
                                           self.generate_refused_allocation])()
            yield from self.create_missing_objects()
