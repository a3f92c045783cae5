# Who is failing now
