"""The ctypes declarations must agree with hst/hst.h."""

import ctypes
import pathlib
import subprocess
import unittest

from hst import _native

STRUCTURES: dict[str, type[ctypes.Structure]] = {
    "hst_config": _native.Config,
    "hst_connection_info": _native.ConnectionInfo,
    "hst_event": _native.Event,
    "hst_input": _native.Input,
    "hst_logon_options": _native.LogonOptions,
    "hst_reason": _native.Reason,
    "hst_server": _native.Server,
}


def compile_assertions(conditions: list[str]) -> str:
    """Return the C compiler's diagnostics."""
    source = "#include <hst/hst.h>\n" + "".join(f'_Static_assert({text}, "{text}");\n' for text in conditions)
    include_directory = pathlib.Path(__file__).parents[3] / "include"
    command = ["cc", "-std=c11", "-Wpedantic", "-fsyntax-only", f"-I{include_directory}", "-xc", "-"]
    return subprocess.run(command, input=source, text=True, capture_output=True).stderr


class NativeTest(unittest.TestCase):
    def test_constants_and_layouts_match_the_header(self) -> None:
        conditions = [
            f"{name} == {value}u" for name, value in vars(_native).items() if name.startswith("HST_")
        ]
        for name, structure in STRUCTURES.items():
            conditions.append(f"sizeof({name}) == {ctypes.sizeof(structure)}")
            for field_name, *_ in structure._fields_:
                field = getattr(structure, field_name)
                conditions.append(f"offsetof({name}, {field_name}) == {field.offset}")
                conditions.append(f"sizeof((({name}*)0)->{field_name}) == {field.size}")
        self.assertEqual(compile_assertions(conditions), "")

    def test_a_mismatch_is_detected(self) -> None:
        self.assertIn("HST_OK == 1", compile_assertions(["HST_OK == 1"]))
