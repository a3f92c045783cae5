# The table keeps room to end all that it holds
