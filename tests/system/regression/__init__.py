"""Cases that show bugs on the unchanged programs, as separate processes."""
