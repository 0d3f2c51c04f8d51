// Fails if the fan's page needs JavaScript syntax, a standard or DOM interface, or a WebAssembly feature that the
// browsers of browser/oldest_browsers.json lack. Run it in the repository's root, after `make browser`.

import { spawnSync } from 'node:child_process';
import { readdirSync, readFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import ts from 'typescript';

const require = createRequire(import.meta.url);
const { api, javascript, webassembly } = require('@mdn/browser-compat-data');
const OLDEST_BROWSERS = require('../browser/oldest_browsers.json');
const SITE_DIRECTORY = 'build-browser/site';
// The page tests for these before it uses them.
const DETECTED_INTERFACES = /WebTransport|ManagedMediaSource|disableRemotePlayback|DisplayNames|fullscreen/i;
// By the names that wasm-validate gives those that it accepts by default. It rejects all later features.
const WASM_FEATURES = {
  'saturating-float-to-int': 'non-trapping-float-to-int-conversions',
  'sign-extension': 'sign-extension-operations',
  'simd': 'fixed-width-SIMD',
  'multi-value': 'multi-value',
  'bulk-memory': 'bulk-memory-operations',
  'reference-types': 'reference-types',
};
/** @type {[(node: any) => unknown, object][]} */
const SYNTAX_FEATURES = [
  [ts.isOptionalChain, javascript.operators.optional_chaining],
  [ts.isNullishCoalesce, javascript.operators.nullish_coalescing],
  [(node) => ['||=', '&&=', '??='].includes(ts.tokenToString(node.kind)), javascript.operators.logical_or_assignment],
  [ts.isPrivateIdentifier, javascript.classes.private_class_methods],
  [ts.isClassStaticBlockDeclaration, javascript.classes.static.initialization_blocks],
  [(node) => ts.isAwaitExpression(node) && !ts.findAncestor(node, ts.isFunctionLike), javascript.operators.await.top_level],
];

/** @param {any} feature An entry of MDN's compatibility data. */
function isSupported({ __compat: { support } }) {
  return Object.entries(OLDEST_BROWSERS).every(([browser, version]) => [support[browser]].flat().some((entry) => (
    !entry.prefix && !entry.alternative_name && !entry.flags && parseFloat(`${entry.version_added}`.replace('≤', '')) <= version)));
}

/**
 * @param {ts.SourceFile} file
 * @param {(node: ts.Node) => string | undefined} findViolation
 */
function listViolations(file, findViolation) {
  /** @type {string[]} */
  const violations = [];
  ts.forEachChild(file, function visitNode(node) {
    const name = findViolation(node);
    if (name) violations.push(`${file.fileName}:${file.getLineAndCharacterOfPosition(node.getStart()).line + 1}: ${name}`);
    ts.forEachChild(node, visitNode);
  });
  return violations;
}

// In the built files, which include the libraries.
function checkSyntax() {
  return readdirSync(SITE_DIRECTORY).filter((name) => name.endsWith('.js')).flatMap((name) => {
    const path = `${SITE_DIRECTORY}/${name}`;
    return listViolations(ts.createSourceFile(path, readFileSync(path, 'utf8'), ts.ScriptTarget.Latest, true), (node) => (
      SYNTAX_FEATURES.some(([isUse, feature]) => isUse(node) && !isSupported(feature)) ? node.getText().slice(0, 60) : undefined));
  });
}

// In the sources, where the type checker knows the interface of each member.
function checkInterfaces() {
  const { options } = ts.parseJsonConfigFileContent(require('../tsconfig.json'), ts.sys, process.cwd());
  const paths = readdirSync('browser/site').filter((name) => name.endsWith('.js')).map((name) => `browser/site/${name}`);
  const program = ts.createProgram([...paths, 'browser/types.d.ts', 'web/types.d.ts'], options);
  const checker = program.getTypeChecker();
  /** @param {ts.Node} node */
  const findViolation = (node) => {
    const declaration = ts.isIdentifier(node) && checker.getSymbolAtLocation(node)?.declarations?.[0];
    if (!declaration || !program.isSourceFileDefaultLibrary(declaration.getSourceFile())) return undefined;
    const owner = ts.findAncestor(declaration.parent, (each) => ts.isInterfaceDeclaration(each) || ts.isVariableDeclaration(each));
    const names = [owner?.name.getText().replace(/Constructor$|^Readonly/, '').replace(/^\w+\d+Array$/, 'TypedArray')];
    // A member of a mixin is listed under the classes that have it.
    if (owner && !api[names[0]] && !javascript.builtins[names[0]]) names.push('Element', 'HTMLElement', 'Document', 'Response');
    const scopes = owner ? names.map((name) => javascript.builtins[name] ?? api[name]) : [javascript.builtins, api];
    const feature = scopes.map((scope) => scope?.[node.text] ?? scope?.[`${node.text}_static`]).find((each) => each?.__compat);
    const name = owner ? `${names[0]}.${node.text}` : node.text;
    return feature && !isSupported(feature) && !DETECTED_INTERFACES.test(name) ? name : undefined;
  };
  return program.getSourceFiles().filter((file) => !file.isDeclarationFile).flatMap((file) => listViolations(file, findViolation));
}

function checkWebAssembly() {
  const flags = Object.entries(WASM_FEATURES).filter(([, name]) => !isSupported(webassembly[name])).map(([flag]) => `--disable-${flag}`);
  const { status, stderr, error } = spawnSync('wasm-validate', [...flags, `${SITE_DIRECTORY}/viewer.wasm`], { encoding: 'utf8' });
  return status === 0 ? [] : [stderr?.split('\n')[0] ?? error.message];
}

for (const violation of [...checkSyntax(), ...checkInterfaces(), ...checkWebAssembly()]) {
  console.error(`${violation} is not available in all of ${JSON.stringify(OLDEST_BROWSERS)}`);
  process.exitCode = 1;
}
