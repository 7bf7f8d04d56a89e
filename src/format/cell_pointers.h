#pragma once

// The cell pointers of a leaf page do not compress, but most follow from the sizes of the cells:
// SQLite stores each appended cell directly before the previous one.

#include <span>

namespace coldpage {

// Replaces each cell pointer but the last with its distance from the end of the next cell. Any
// bytes are valid input. Returns false, and changes nothing, if `page` is not a leaf of two or more
// cells.
bool EncodeCellPointers(std::span<char> page);
// Reverses EncodeCellPointers.
void DecodeCellPointers(std::span<char> page);

}  // namespace coldpage
