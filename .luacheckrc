std = "ngx_lua"
exclude_files = { "lua/types" }
