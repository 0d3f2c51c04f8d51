// Loads viewer.wasm once, for the viewer, for HLS and for reading tokens.

// Streaming compilation would depend on the web server's media type for this file.
async function compileModule() {
  const response = await fetch(new URL('./viewer.wasm', import.meta.url));
  if (!response.ok) throw new Error(`viewer.wasm has HTTP status ${response.status}`);
  return WebAssembly.compile(await response.arrayBuffer());
}

export class ModuleLoader {
  /** @type {WebAssembly.Module | null} */
  module = null;
  /** @type {Promise<WebAssembly.Module> | null} */
  #promise = null;

  // A call after a failure tries again.
  loadModule() {
    return this.#promise ??= compileModule().then((module) => (this.module = module), (error) => {
      this.#promise = null;
      throw error;
    });
  }
}
