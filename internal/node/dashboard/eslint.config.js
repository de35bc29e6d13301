import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { rules: { eqeqeq: "error", "no-shadow": "error", "no-var": "error", "prefer-const": "error" } },
  { rules: { "max-len": ["error", 120] } },
  { files: ["assets/*.js", "browser/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["browser/*.js"], languageOptions: { globals: globals.node } },
];
