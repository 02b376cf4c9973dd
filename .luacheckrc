std = "min"
max_line_length = 110
read_globals = {
  "base", "bit", "ByteArray", "DissectorTable", "expert", "Pref", "Proto", "ProtoExpert", "ProtoField",
  "report_failure", "Struct", "UInt64",
}
