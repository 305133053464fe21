# mypy: allow-untyped-defs, no-check-untyped-defs
"""The clients' clock."""

import datetime

import botocore.auth

REAL_NOW = botocore.auth.get_current_datetime


def set_clients_clock(monkeypatch, shift):
    monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: REAL_NOW() + datetime.timedelta(seconds=shift))
