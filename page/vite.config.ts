// `npm run build` writes dist/, which is committed and compiled into the program (crates/s3/src/http/page.rs).
// `npm run lint` fails if dist/ is not what the sources give. `COBBLE_URL=http://127.0.0.1:3900 npm run dev` serves
// the sources in front of a running node.
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { defineConfig, type Plugin } from "vite";

const hash = (text: string) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;

/** Never `'self'` for scripts or styles: every member can put a file under this host. */
const policy = (script: string, style: string) =>
  [
    "default-src 'none'",
    `script-src ${hash(script)}`,
    `style-src ${hash(style)}`,
    "img-src 'self' data:",
    "connect-src 'self'",
    "base-uri 'none'",
    "form-action 'none'",
    "frame-ancestors 'none'",
    "require-trusted-types-for 'script'",
    "trusted-types 'none'",
  ].join("; ");

/** One file takes no path from S3, and cannot be mixed from two releases while nodes are upgraded one by one. */
function oneFile(onlyCheck: boolean): Plugin {
  return {
    name: "one-file",
    enforce: "post",
    generateBundle: {
      order: "post",
      handler(_, bundle) {
        const only = (ending: string) => {
          const [file, ...more] = Object.values(bundle).filter((it) => it.fileName.endsWith(ending));
          if (!file || more.length) this.error(`The build must give exactly one ${ending} file.`);
          return file.type === "chunk" ? file.code : Buffer.from(file.source).toString();
        };
        const [script, style] = [only(".js"), only(".css")];
        if (/<\/script|<\/style|<!--/i.test(script + style))
          this.error("The script or the style would end its element.");
        const html = only(".html")
          .replace(/<link rel="stylesheet".*?>/, () => `<style>${style}</style>`)
          .replace(/<script type="module".*?><\/script>/, () => `<script type="module">${script}</script>`);
        const files = { "index.html": html, "policy.txt": policy(script, style), "licenses.md": only(".md") };
        for (const [name, text] of Object.entries(files)) {
          if (!onlyCheck) writeFileSync(`dist/${name}`, text);
          if (readFileSync(`dist/${name}`, "utf8") !== text) {
            this.error(`page/dist/${name} is out of date. Run "npm run build" in page/, and commit the result.`);
          }
        }
      },
    },
  };
}

export default defineConfig(({ mode }) => ({
  plugins: [oneFile(mode === "check")],
  build: { write: false, modulePreload: false, license: true, reportCompressedSize: false },
  server: {
    host: "127.0.0.1",
    proxy: {
      "/": {
        target: process.env.COBBLE_URL,
        bypass: ({ headers, url }) =>
          headers.authorization || /X-Amz-Signature=|sign-in=/.test(url ?? "") ? undefined : url,
      },
    },
  },
}));
