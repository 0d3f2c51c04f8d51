import js from '@eslint/js';
import html from 'eslint-plugin-html';
import globals from 'globals';

export default [
  js.configs.recommended,
  { languageOptions: { globals: { ...globals.browser } } },
  { files: ['scripts/*.js', 'tests/browser/*.js'], languageOptions: { globals: globals.node } },
  { files: ['**/*.html'], plugins: { html } },
];
