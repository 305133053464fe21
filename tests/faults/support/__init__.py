"""What the fault tests share. No test imports another test."""
