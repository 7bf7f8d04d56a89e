// The opcodes that compute values.

#include <algorithm>

#include "btree/text_encoding.h"
#include "join_index/format/json_projection.h"
#include "prefetch/bytecode/bytecode_patterns.h"
#include "prefetch/interpreter/interpreter.h"

namespace coldpage {
namespace {

using enum Opcode;

constexpr size_t kFunctionStepCount = 40;
constexpr size_t kAssignedRegistersPerStep = 16;
constexpr size_t kMaxRowSetSize = 100'000;

Register CreateInteger(int64_t integer) { return Value::CreateInteger(integer); }

}  // namespace

Register Interpreter::ConvertConstant(const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return CreateInteger(*integer);
  if (const auto* real = std::get_if<double>(&value)) return Value::CreateReal(*real);
  if (const auto* blob = std::get_if<Blob>(&value)) {
    if (blob->bytes.size() > kMaxPlannedValueBytes) return Register::CreateUnknown(1);
    return Value::CreateBlob(blob->bytes);
  }
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return Value::CreateNull();
  if (text->size() > kMaxPlannedValueBytes) return Register::CreateUnknown(1);
  if (values_.GetEncoding() == TextEncoding::kUtf8) return Value::CreateText(*text);
  return values_.CreateText(*text);
}

void Interpreter::ExecuteValue(const Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const Opcode opcode = instruction.opcode;
  Register& output = GetMutableRegister(instruction.GetOutputRegister());
  switch (opcode) {
    case kInteger:
      output = CreateInteger(p1);
      break;
    case kConstant:
      output = ConvertConstant(instruction.constant);
      break;
    case kVariable:
      output = p1 >= 1 && std::cmp_less_equal(p1, program_.arguments.size())
                   ? ConvertConstant(program_.arguments[p1 - 1])
                   : Register(Value::CreateNull());
      break;
    case kBeginSubrtn:
      frame_->return_locations.erase(p2);
      [[fallthrough]];
    case kNull:
      state_.budget.AddSteps(std::max(p3 - p2, 0) / kAssignedRegistersPerStep);
      for (int index = p2; index <= std::max(p2, p3); ++index) {
        GetMutableRegister(index) = Value::CreateNull();
      }
      break;
    case kSoftNull:
      output = Value::CreateNull();
      break;
    case kMove:
    case kCopy:
      state_.budget.AddSteps(std::max(p3, 0) / kAssignedRegistersPerStep);
      for (int offset = 0; offset <= p3; ++offset) {
        GetMutableRegister(p2 + offset) = GetRegister(p1 + offset);
      }
      break;
    case kAddImm:
      GetMutableRegister(p1) = values_.ComputeBinary(kAdd, GetRegister(p1), CreateInteger(p2));
      break;
    case kRealAffinity:
      if (GetRegister(p1).IsInteger()) GetMutableRegister(p1) = values_.Cast(GetRegister(p1), 'E');
      break;
    case kCast:
      GetMutableRegister(p1) = values_.Cast(GetRegister(p1), static_cast<char>(p2));
      break;
    case kIsTrue:
    case kNot: {
      const Truth truth = values_.TestValue(GetRegister(p1));
      const int inversion = opcode == kNot ? 1 : instruction.count;
      if (truth == Truth::kUnknown) {
        output = Register::CreateUnknown(GetRegister(p1).round_count);
      } else if (GetRegister(p1).IsNull()) {
        output = opcode == kNot ? GetRegister(p1) : CreateInteger(p3 ^ inversion);
      } else {
        output = CreateInteger((truth == Truth::kTrue ? 1 : 0) ^ inversion);
      }
      break;
    }
    case kBitNot:
      output =
          values_.ComputeBinary(kSubtract, CreateInteger(-1), values_.Cast(GetRegister(p1), 'D'));
      break;
    case kZeroOrNull:
      output = GetRegister(p1).IsNull() || GetRegister(p3).IsNull() ? Value::CreateNull()
                                                                    : Value::CreateInteger(0);
      break;
    case kAffinity:
      state_.budget.AddSteps(instruction.text.size() / kAssignedRegistersPerStep);
      for (int offset = 0; offset < std::min<int>(p2, instruction.text.size()); ++offset) {
        values_.ApplyAffinity(GetMutableRegister(p1 + offset), instruction.text[offset]);
      }
      break;
    case kMakeRecord:
      return MakeRecord(instruction);
    case kOffsetLimit: {
      const bool is_limited = GetRegister(p1).IsInteger() && GetRegister(p1).integer > 0;
      const bool is_negative = GetRegister(p3).IsInteger() && GetRegister(p3).integer < 0;
      output = !is_limited   ? CreateInteger(-1)
               : is_negative ? GetRegister(p1)
                             : values_.ComputeBinary(kAdd, GetRegister(p1), GetRegister(p3));
      break;
    }
    case kFunction:
      return ExecuteFunction(instruction);
    case kCollSeq:
      if (p1 != 0) GetMutableRegister(p1) = CreateInteger(0);
      break;
    case kAggStep:
    case kAggValue:
    case kAggFinal:
      return ExecuteAggregate(instruction);
    case kUnknownToP2:
    case kUnknownToP3:
      output = Register::CreateUnknown(1);
      break;
    default:
      if (opcode >= kRowSetAdd) return ExecuteRowSet(instruction);
      output = values_.ComputeBinary(opcode, GetRegister(p2), GetRegister(p1));
  }
}

void Interpreter::MakeRecord(const Instruction& instruction) {
  std::vector<Register>& fields = frame_->records[GetPath().address];
  const Key inputs = GetRegisters(instruction.p1, instruction.p2);
  fields.assign(inputs.begin(), inputs.end());
  for (size_t index = 0; index < std::min(fields.size(), instruction.text.size()); ++index) {
    values_.ApplyAffinity(fields[index], instruction.text[index]);
  }
  state_.budget.AddSteps(fields.size() / 8);
  GetMutableRegister(instruction.p3) = Register::CreateRecord(fields);
}

void Interpreter::ExecuteFunction(const Instruction& instruction) {
  const Key arguments = GetRegisters(instruction.p2, instruction.count);
  Register result = Register::CreateUnknown(GetRoundCount(arguments));
  if (instruction.text == "last_insert_rowid") {
    result = pass_.last_insert_rowid;
  } else if (!arguments.empty() && arguments[0].IsUnknown() && arguments[0].virtual_cursor >= 0 &&
             arguments[0].virtual_cursor < frame_->routine.cursor_count) {
    result = GetCursor(arguments[0].virtual_cursor).CallFunction(instruction.text, arguments);
  } else if (instruction.is_relevant && IsExactKey(arguments)) {
    state_.budget.AddSteps(kFunctionStepCount);
    for (const Register& argument : arguments) state_.budget.AddSteps(argument.bytes.size());
    result = pass_.connection.EvaluateFunction(instruction.text, arguments, values_);
  } else if (instruction.is_relevant && arguments.size() == 2 && IsJsonProjection(arguments[0]) &&
             (instruction.text == "json_extract" || instruction.text == "->>")) {
    state_.budget.AddSteps(kFunctionStepCount + arguments[0].bytes.size() +
                           arguments[1].bytes.size());
    const std::array<Register, 2> operands = {Value::CreateText(arguments[0].bytes), arguments[1]};
    result = DecodeProjectedMember(
        pass_.connection.EvaluateFunction(instruction.text, operands, values_));
  }
  GetMutableRegister(instruction.p3) = result;
}

// The accumulator holds the value so far of count(), row_number(), sum(), total(), min() and max(),
// and is NULL at first. For avg() it is the sum, with the row count in `integer`.
void Interpreter::ExecuteAggregate(const Instruction& instruction) {
  const std::string& name = instruction.text;
  const bool is_count = name == "count" || name == "row_number";
  const bool is_real_sum = name == "total" || name == "avg";
  if (instruction.opcode != kAggStep) {
    Register value = GetRegister(instruction.p1);
    if (name == "count" && value.IsNull()) value = CreateInteger(0);
    if (name == "total" && value.IsNull()) value = Value::CreateReal(0);
    if (is_real_sum && value.type == ValueType::kReal) {
      const int64_t row_count = std::exchange(value.integer, 0);
      if (name == "avg") value.real /= static_cast<double>(row_count);
    }
    const bool is_final = instruction.opcode == kAggFinal;
    if ((!is_final && name != "row_number") ||
        ((is_count || name == "total") && value.is_nullable)) {
      value = Register::CreateUnknown(std::max<int>(value.round_count, 1));
    }
    GetMutableRegister(is_final ? instruction.p1 : instruction.p3) = value;
    return;
  }
  const Key arguments = GetRegisters(instruction.p2, instruction.count);
  Register& total = GetMutableRegister(instruction.p3);
  if (!total.is_assigned) total = Value::CreateNull();
  const Register argument = arguments.empty() ? CreateInteger(1) : arguments[0];
  const bool is_extremum = name == "min" || name == "max";
  Register is_row_skipped = CreateInteger(total.IsNull() ? 0 : 1);
  if (!argument.IsExact() || !total.IsExact() || GetLoopRowCount(instruction) != 1 ||
      !(is_extremum || is_count || is_real_sum || name == "sum")) {
    total = Register::CreateUnknown(std::max({GetRoundCount(arguments), 1, +total.round_count}));
    is_row_skipped = total;
  } else if (!argument.IsNull()) {
    // The accumulator can be NULL on another execution path, where this row is the first.
    if (total.is_nullable || argument.is_nullable) is_row_skipped = Register::CreateUnknown(1);
    const Register value = is_count      ? CreateInteger(1)
                           : is_real_sum ? values_.Cast(argument, 'E')
                                         : argument;
    const int64_t row_count = total.IsNull() ? 1 : total.integer + (is_real_sum ? 1 : 0);
    const auto order = values_.Compare(value, total, Collation::kBinary);
    if (total.IsNull() ||
        (is_extremum && (name == "min" ? std::is_lt(order) : std::is_gt(order)))) {
      total = value;
      if (is_row_skipped.IsExact()) is_row_skipped = CreateInteger(0);
    } else if (!is_extremum) {
      total = values_.ComputeBinary(kAdd, total, value);
    }
    if (is_real_sum && total.type == ValueType::kReal) total.integer = row_count;
  }
  if (const int flag = FindSkipFlag(frame_->routine, GetPath().address - 1)) {
    GetMutableRegister(flag) = is_row_skipped;
  }
}

void Interpreter::ExecuteRowSet(const Instruction& instruction) {
  InterpreterFrame::RowSet& row_set = frame_->row_sets[instruction.p1];
  if (GetRegister(instruction.p1).IsNull()) row_set = {};
  GetMutableRegister(instruction.p1) = Register::CreateUnknown(0);
  if (instruction.opcode == kRowSetRead) {
    Register& output = GetMutableRegister(instruction.p3);
    if (!row_set.rowids.empty()) {
      output = CreateInteger(row_set.rowids.extract(row_set.rowids.begin()).value());
    } else if (row_set.unknown_rowid) {
      output = *row_set.unknown_rowid;
      row_set.unknown_rowid.reset();
    } else {
      JumpIf(Truth::kTrue, instruction.p2);
    }
    return;
  }
  const bool is_test = instruction.opcode == kRowSetTest;
  const Register& rowid = GetRegister(is_test ? instruction.p3 : instruction.p2);
  if (!rowid.IsInteger() || row_set.rowids.size() >= kMaxRowSetSize) {
    row_set.unknown_rowid = Register::CreateUnknown(std::max<int>(rowid.round_count, 1));
  } else if (!row_set.rowids.insert(rowid.integer).second && is_test) {
    JumpIf(Truth::kTrue, instruction.p2);
  }
}

}  // namespace coldpage
