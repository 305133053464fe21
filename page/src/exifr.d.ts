declare module "exifr/dist/mini.esm.mjs" {
  export { orientation, thumbnail } from "exifr";
}
