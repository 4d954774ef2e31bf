/** Node's own modules, which are quicker than what a browser offers. A browser has none, and a bundler must not look for them. */
export const builtin = globalThis.process?.getBuiltinModule as typeof process.getBuiltinModule | undefined;
