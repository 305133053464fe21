// The files that a member has chosen or dropped, each with its path within the folder that was dropped.
export interface Picked {
  path: string;
  file: File;
}

export const chosen = (files: FileList | null): Picked[] =>
  [...(files ?? [])].map((file) => ({ path: file.webkitRelativePath || file.name, file }));

async function walk(entry: FileSystemEntry, found: Picked[]) {
  if (entry.isFile) {
    const file = await new Promise<File>((resolve, reject) => (entry as FileSystemFileEntry).file(resolve, reject));
    found.push({ path: entry.fullPath.slice(1), file });
    return;
  }
  const reader = (entry as FileSystemDirectoryEntry).createReader();
  // Each call gives the next hundred or so.
  for (let isEmpty = true; ; isEmpty = false) {
    const batch = await new Promise<FileSystemEntry[]>((resolve, reject) => reader.readEntries(resolve, reject));
    if (batch.length === 0 && isEmpty) found.push({ path: `${entry.fullPath.slice(1)}/`, file: new File([], "") });
    if (batch.length === 0) return;
    for (const child of batch) await walk(child, found);
  }
}

export async function dropped({ items }: DataTransfer) {
  // The items are gone after the first `await`.
  const all = [...items].map((item) => ({ entry: item.webkitGetAsEntry(), file: item.getAsFile() }));
  const found: Picked[] = [];
  for (const { entry, file } of all) {
    if (entry) await walk(entry, found);
    else if (file) found.push({ path: file.name, file });
  }
  return found;
}
