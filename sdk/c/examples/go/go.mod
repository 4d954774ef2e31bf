module gate

go 1.21
