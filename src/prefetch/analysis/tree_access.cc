#include "prefetch/analysis/tree_access.h"

#include <algorithm>

#include "prefetch/analysis/statement_keys.h"

namespace coldpage {
namespace {

// Each seek with a constant key costs a pass over its loop.
constexpr size_t kMaxAnalyzedSeekCount = 64;

// A `key_root_page` of zero stands for a tree that is read at unknown keys, or at several.
using TreeAccesses = std::map<PageNumber, TreeAccess>;

class AccessFinder {
 public:
  AccessFinder(const Program& program, const Routine& routine, TreeAccesses& trees)
      : program_(program),
        instructions_(routine.instructions),
        trees_(trees),
        writers_(routine.register_count),
        root_pages_(routine.cursor_count) {}

  void VisitInstructions() {
    // Constants are loaded at the end of a program, so the first pass only finds the writers.
    for (const bool visits_cursors : {false, true}) {
      for (const Instruction& instruction : instructions_) {
        if (visits_cursors && (instruction.operand_uses & kCursorInP1) != 0) {
          VisitCursor(instruction);
        }
        if (instruction.opcode == Opcode::kCopy || instruction.opcode == Opcode::kMove) {
          for (int offset = 0; offset <= instruction.p3; ++offset) {
            writers_[instruction.p2 + offset] = writers_[instruction.p1 + offset];
          }
        } else if (const int output = instruction.GetOutputRegister(); output != 0) {
          writers_[output] = &instruction;
        }
      }
    }
  }

 private:
  void VisitCursor(const Instruction& instruction) {
    using enum Opcode;
    const Opcode opcode = instruction.opcode;
    PageNumber& root_page = root_pages_[instruction.p1];
    if (opcode == kOpenTree) {
      root_page = instruction.p3 == 0 ? instruction.p2 : 0;
    } else if (opcode == kDeferredSeek) {
      const auto index = trees_.find(root_page);
      AddAccess(root_pages_[instruction.p3], index != trees_.end() ? index->second : TreeAccess());
    } else if (opcode == kRewind || opcode == kLast) {
      AddAccess(root_page, DescribeLoop(instruction, std::nullopt));
    } else if (opcode >= kSeekLT && opcode <= kNoConflict) {
      const std::optional<std::string> key = FindConstantKey(instruction.p3);
      AddAccess(root_page, key ? DescribeLoop(instruction, key) : TreeAccess());
    } else if (opcode == kIdxInsert || opcode == kIdxDelete) {
      AddAccess(root_page, {});
    }
  }

  void AddAccess(PageNumber root_page, const TreeAccess& access) {
    const auto [entry, is_new] = trees_.try_emplace(root_page, access);
    if (entry->second != access) entry->second = {};
  }

  std::optional<std::string> FindConstantKey(int register_index) const {
    const Instruction* writer = writers_[register_index];
    if (writer == nullptr) return std::nullopt;
    if (writer->opcode == Opcode::kInteger) return ConvertToPartKey(int64_t{writer->p1});
    if (writer->opcode == Opcode::kConstant) return ConvertToPartKey(writer->constant);
    const size_t argument_index = static_cast<size_t>(writer->p1) - 1;
    if (writer->opcode != Opcode::kVariable || argument_index >= program_.arguments.size()) {
      return std::nullopt;
    }
    return ConvertToPartKey(program_.arguments[argument_index]);
  }

  TreeAccess DescribeLoop(const Instruction& seek, const std::optional<std::string>& key) {
    TreeAccess access{root_pages_[seek.p1], key};
    if (seek.loop_end == 0 || (key && seek.opcode >= Opcode::kSeekRowid)) return access;
    if (++seek_count_ > kMaxAnalyzedSeekCount) return {};
    // SQLite tests the end of an equality range with the registers of the seek, unchanged.
    bool is_key_unchanged = key.has_value();
    for (const Instruction* next = &seek + 1; next < &instructions_[seek.loop_end]; ++next) {
      is_key_unchanged = is_key_unchanged && next->GetOutputRegister() != seek.p3;
      const bool is_end_test = next->opcode >= Opcode::kIdxLE && next->opcode <= Opcode::kIdxGE;
      if (is_key_unchanged && is_end_test && next->p1 == seek.p1 && next->p3 == seek.p3) {
        return access;
      }
      access.is_range = next->opcode == Opcode::kDecrJumpZero && next->p2 > seek.loop_end;
      if (access.is_range) return access;
    }
    return {};
  }

  const Program& program_;
  const std::vector<Instruction>& instructions_;
  TreeAccesses& trees_;
  std::vector<const Instruction*> writers_;  // By register: the last instruction that wrote it.
  std::vector<PageNumber> root_pages_;       // By cursor. Zero if it is not on a stored tree.
  size_t seek_count_ = 0;
};

}  // namespace

TreeAccesses FindTreeAccesses(std::span<const Program> programs) {
  TreeAccesses trees;
  for (const Program& program : programs) {
    for (const Routine& routine : program.routines) {
      AccessFinder(program, routine, trees).VisitInstructions();
    }
  }
  std::erase_if(trees, [](const auto& tree) { return tree.second.key_root_page == 0; });
  return trees;
}

}  // namespace coldpage
