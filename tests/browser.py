"""A real browser. Set SCREENSHOTS to a folder to keep the pictures that tests take."""

import os
import shutil
import time
from pathlib import Path

from harness import wait_for
from selenium import webdriver
from selenium.common.exceptions import ElementNotInteractableException, StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

SCREENS = {"desktop": (1320, 900), "phone": (390, 800)}


class Browser:
    def __init__(self, *more_flags):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        flags = "headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync"
        for flag in [
            *flags.split(),
            *more_flags,
            "no-proxy-server",
            "window-size=1320,1000",
            *(["no-sandbox"] if os.geteuid() == 0 else []),
        ]:
            options.add_argument(f"--{flag}")
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        self.driver = webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))

    def texts(self, selector):
        """In one step, since the page redraws itself."""
        script = "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.textContent)"
        return self.driver.execute_script(script, selector)

    def wait_for(self, selector, *words):
        wait_for(f"{selector} to show {words}", lambda: all(word in " ".join(self.texts(selector)) for word in words))

    def wait_for_answers(self, safe, spare):
        wait_for(f"the answers {safe} and {spare}", lambda: self.texts(".answer") == [safe, spare])

    def press(self, text, beside=""):
        """Clicks as a person would, on the one button or link with this text, in the row that has `beside`."""
        script = """const [text, beside] = arguments;
            return [...(document.querySelector("dialog[open]") ?? document).querySelectorAll("button:enabled, a")].filter(e =>
                e.checkVisibility() && e.textContent === text && (e.closest("tr") ?? e).textContent.includes(beside))"""
        self.click_one(f"one button {text} beside {beside!r}", script, text, beside)

    def click(self, selector):
        """On the first element that matches."""
        self.click_one(selector, "return [...document.querySelectorAll(arguments[0])].slice(0, 1)", selector)

    def click_one(self, what, script, *arguments):
        """The page may be drawn again between the finding and the click, which then has not happened."""

        def clicked():
            found = self.driver.execute_script(script, *arguments)
            try:
                return len(found) == 1 and found[0].click() is None
            except (ElementNotInteractableException, StaleElementReferenceException):
                return False

        wait_for(what, clicked)

    def type(self, selector, text):
        wait_for(selector, lambda: self.texts(selector))
        field = self.driver.find_element(By.CSS_SELECTOR, selector)
        if field.tag_name == "select":
            return Select(field).select_by_visible_text(text)
        field.clear()
        field.send_keys(text)

    def confirm(self, verb, **fields):
        """Fills in the dialog, and waits until it has closed or shows its result, which is returned."""
        self.wait_for("dialog form", verb)
        for name, text in fields.items():
            self.type(f"dialog [name={name}]", text)
        self.press(verb)
        wait_for("the answer", lambda: not self.texts("dialog form") or any(self.texts("dialog [role=alert]")))
        assert not any(self.texts("dialog [role=alert]")), self.texts("dialog [role=alert]")
        return "".join(self.texts("dialog pre"))

    def keep_picture(self, name):
        """Also checks that no screen is too narrow for the page."""
        for screen, (width, height) in SCREENS.items():
            size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
            self.driver.execute_cdp_cmd("Emulation.setScrollbarsHidden", {"hidden": True})
            self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
            boxes = "[document.documentElement, ...document.querySelectorAll('dialog[open]')]"
            assert self.driver.execute_script(f"return {boxes}.every(e => e.scrollWidth <= e.clientWidth)"), screen
            if folder := os.environ.get("SCREENSHOTS"):
                # The charts fit themselves to the width at the next refresh.
                time.sleep(4 if self.texts(".chart") else 0.5)
                if not self.texts("dialog"):
                    size["height"] = self.driver.execute_script("return document.body.scrollHeight")
                    self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
                self.driver.save_screenshot(Path(folder) / f"{name}-{screen}.png")
        self.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
