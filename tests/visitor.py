"""A browser that stays open. It loads each URL of its standard input, and prints a line of JSON about the page."""

import json
import sys
import time

from browser import Browser
from selenium.common import WebDriverException

driver = Browser().driver
# Who waits longer than this presses reload.
driver.set_page_load_timeout(10)
for url in sys.stdin:
    start = time.monotonic()
    try:
        driver.get(url.strip())
        page = driver.execute_script(
            "const load = performance.getEntriesByType('navigation')[0];"
            "return {title: document.title, url: location.href, protocol: load.nextHopProtocol, ms: load.loadEventStart}"
        )
    except WebDriverException as error:
        page = {"title": None, "error": error.msg}
    print(json.dumps(page | {"seconds": time.monotonic() - start}), flush=True)
